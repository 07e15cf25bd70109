package tessera.core.job;

import java.util.List;

/**
 * What a job's checkpoints were made from: its declarations, and the content of a serving job's
 * input files.
 *
 * @param firstRules see {@link tessera.core.spi.FileStore#rules}
 */
public record Origin(Outline outline, List<InputVersions.Digested> files, boolean firstRules) {}
