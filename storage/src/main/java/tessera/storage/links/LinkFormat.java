package tessera.storage.links;

import java.io.IOException;
import tessera.storage.links.LinkSource.Columns;
import tessera.storage.links.LinkSource.Sink;

/** A kind of link file. However a file is cut into ranges, each link belongs to exactly one. */
public interface LinkFormat {
  /** Hands over the links that belong to the split. */
  void read(OpenSplit input, Columns columns, Sink sink) throws IOException;

  /** Roughly how many links there are for each byte of the file, from a sample. */
  double linksAByte(OpenSplit input) throws IOException;
}
