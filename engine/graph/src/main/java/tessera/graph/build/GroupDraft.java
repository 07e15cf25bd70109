package tessera.graph.build;

import java.util.List;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.PartitionGroup;

/** A {@link PartitionGroup} that is waiting for the other groups' keys. */
public record GroupDraft(long identity, List<PartitionDraft> partitions, ExternalEdges external) {}
