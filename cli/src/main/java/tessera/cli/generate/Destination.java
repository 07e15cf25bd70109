package tessera.cli.generate;

import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tessera.core.job.Arguments;

/** Where generated data goes, and which part of it. */
final class Destination {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "A directory, hdfs:// or s3://.")
  String output;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      converter = PartConverter.class,
      description = "Writes only part I of N, counting from 0. Parts may share a directory.")
  Part part = new Part(0, 1);

  @Option(names = "--overwrite", description = "Replaces an earlier output, and nothing else.")
  boolean overwrite;

  record Part(int index, int count) {}

  String location() {
    return Arguments.resolve(Path.of("").toAbsolutePath().toString(), output);
  }

  static final class PartConverter implements ITypeConverter<Part> {
    @Override
    public Part convert(String text) {
      if (text.matches("\\d{1,9}/\\d{1,9}")) {
        String[] numbers = text.split("/", 2);
        Part part = new Part(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
        if (part.index < part.count) {
          return part;
        }
      }
      throw new TypeConversionException("expected I/N with 0 <= I < N, found \"" + text + "\"");
    }
  }
}
