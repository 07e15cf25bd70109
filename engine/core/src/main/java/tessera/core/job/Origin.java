package tessera.core.job;

/**
 * What a job's checkpoints were made from.
 *
 * @param pathsByName see {@link Arguments#Arguments(java.util.List, String, boolean)}
 */
public record Origin(Outline outline, boolean pathsByName) {}
