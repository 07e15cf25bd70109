package tessera.formats.local;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;

/** Finds out whether a file or a tree really lies, in whole or in part, in some directory. */
final class SymbolicLinks extends SimpleFileVisitor<Path> {
  private final Path directory;
  private boolean found;

  private SymbolicLinks(Path directory) {
    this.directory = directory;
  }

  static boolean leadInto(Path start, Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    SymbolicLinks search = new SymbolicLinks(directory.toRealPath());
    if (search.isInside(start)) {
      return true;
    }
    Files.walkFileTree(start, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, search);
    return search.found;
  }

  @Override
  public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes)
      throws IOException {
    return visitFile(path, attributes);
  }

  @Override
  public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) throws IOException {
    found = Files.isSymbolicLink(path) && isInside(path);
    return found ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
  }

  /** A loop, or what may not be read, is for whoever reads the input to report. */
  @Override
  public FileVisitResult visitFileFailed(Path path, IOException failure) {
    return FileVisitResult.CONTINUE;
  }

  private boolean isInside(Path path) throws IOException {
    return Files.exists(path) && path.toRealPath().startsWith(directory);
  }
}
