package tessera.engine.links;

/** What the shuffle brought to one partition. */
record Inbox(int partition, Pile links, Pile lonePages) {}
