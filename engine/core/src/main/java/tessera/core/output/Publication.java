package tessera.core.output;

import java.util.List;
import java.util.Map;

/**
 * What is to become of an output directory. It is recorded before anything there is touched, so
 * that any leader can finish the work.
 *
 * @param winners each final name, and the staged file that gets it
 * @param bin the name, in the staging directory, of the bin that old files go to
 * @param earlierStagings the lower claims, to be revoked; never a later job's, however late they go
 */
public record Publication(
    String location,
    Map<String, String> winners,
    boolean overwrite,
    String bin,
    List<String> earlierStagings) {}
