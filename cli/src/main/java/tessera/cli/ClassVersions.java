package tessera.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Raises the classes in a jar to Java 8's format, with the same code. The JVM leaves older classes
 * out of its start-up caches, and picocli's are Java 5's. The launcher runs this before training.
 */
final class ClassVersions {
  private static final ClassFileVersion CACHED = ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);

  /** Copying each method's code is what computes its stack maps. */
  private static final ClassTransform RAISE =
      ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
          .andThen((type, part) -> type.with(part instanceof ClassFileVersion ? CACHED : part));

  private ClassVersions() {}

  public static void main(String[] arguments) throws IOException {
    ClassFile classes = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]));
        Stream<Path> entries = Files.walk(jar.getPath("/"))) {
      for (Path entry : entries.filter(path -> path.toString().endsWith(".class")).toList()) {
        ClassModel type = classes.parse(entry);
        if (type.majorVersion() < CACHED.majorVersion()) {
          Files.write(entry, classes.transformClass(type, RAISE));
        }
      }
    }
  }
}
