/**
 * Reads records from files, and knows nothing of what they mean. {@link
 * tessera.formats.records.RecordFiles} is the way in: it lists an input, cuts it into splits, and
 * hands the chosen columns of each split to a {@link tessera.formats.records.RecordSink}.
 */
package tessera.formats.records;
