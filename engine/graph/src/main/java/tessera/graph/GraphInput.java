package tessera.graph;

import java.math.BigInteger;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.api.Options;

/**
 * Where edges come from and how they will be used.
 *
 * @param files the edges: files, directories, globs or generated graphs
 * @param vertices a file of further vertices, one id a line
 * @param undirected whether each line is also an edge the other way
 * @param weighted whether weights are kept; otherwise every edge weighs 1
 */
public record GraphInput(
    FileInput files,
    Optional<String> vertices,
    boolean undirected,
    boolean weighted,
    Use use,
    Ids ids) {
  /** What the ids in the files are. */
  public enum Ids {
    /** 64-bit integers, which kernels see as they are. */
    NUMBERS,
    /** Any strings of up to 16 KiB, such as URLs. Kernels see numbers; see {@link VertexIds}. */
    TEXT;

    /** Reads {@code --ids}. */
    public static Ids from(Options options) {
      String name = options.optionalText("--ids").orElse("numbers");
      return switch (name) {
        case "numbers" -> NUMBERS;
        case "text" -> TEXT;
        default ->
            throw new BadInputException("--ids: expected numbers or text, found \"" + name + "\"");
      };
    }
  }

  /** How kernels go through the edges. Each way keeps them in an order of its own. */
  public enum Use {
    /** All at once, by {@link Graph.View#sendAlong}: for rounds in which every vertex sends. */
    SEND_ALONG,
    /** A vertex at a time, by {@link Graph.View#forEachEdge}: for rounds in which few do. */
    FOLLOW,
    /** Both ways, for twice the memory. */
    BOTH
  }

  public GraphInput {
    if (files.columns().size() == 1 || files.columns().size() > 3) {
      throw new BadInputException(
          "--columns: expected source,target or source,target,weight, found \"%s\""
              .formatted(String.join(",", files.columns())));
    }
  }

  /** Edges with numeric ids at one location, in the usual columns. */
  public GraphInput(
      String location, Optional<String> vertices, boolean undirected, boolean weighted, Use use) {
    this(FileInput.of(location), vertices, undirected, weighted, use, Ids.NUMBERS);
  }

  /**
   * Reads the options of {@link FileInput#from}, {@code --ids}, {@code --vertices} and {@code
   * --undirected}.
   */
  public static GraphInput from(Options options, Use use) {
    return new GraphInput(
        FileInput.from(options),
        options.optionalLocation("--vertices"),
        options.flag("--undirected"),
        false,
        use,
        Ids.from(options));
  }

  /** Where the edges are, for messages. */
  public String location() {
    return files.name();
  }

  /** How to read {@link #vertices}. */
  public Optional<FileInput> vertexFiles() {
    return vertices.map(files::auxiliary);
  }

  /** Reads an option that names a vertex, for {@link VertexIds#parse}, and checks its form. */
  public String idOption(Options options, String name) {
    String id = options.text(name);
    if (ids == Ids.TEXT) {
      return id;
    }
    // Whether the ids are signed is known only once the files have been read.
    boolean negative = id.matches("-[1-9][0-9]*") && new BigInteger(id).bitLength() < Long.SIZE;
    // So is whether the vertices have host names.
    boolean hostName = id.matches("(?s)[\\p{L}_].*\\..*");
    return negative || hostName ? id : Long.toUnsignedString(options.id(name));
  }

  /** The same edges with their weights. */
  public GraphInput withWeights() {
    return new GraphInput(files, vertices, undirected, true, use, ids);
  }

  /** The same edges, each also the other way. */
  public GraphInput bothWays() {
    return new GraphInput(files, vertices, true, weighted, use, ids);
  }
}
