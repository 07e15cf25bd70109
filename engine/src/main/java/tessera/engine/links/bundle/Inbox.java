package tessera.engine.links.bundle;

import tessera.engine.links.packed.Pile;

/** What the shuffle brought to one partition. */
public record Inbox(int partition, Pile links, Pile lonePages) {}
