package tessera.graph.links.bundle;

import tessera.graph.links.packed.Pile;

/** What the shuffle brought to one partition. */
public record Inbox(int partition, Pile links, Pile lonePages) {}
