package tessera.engine.output;

import java.util.List;
import java.util.Map;

/**
 * What is to become of an output directory. It is recorded before anything there is touched, so
 * that any leader can finish the work.
 *
 * @param winners each final name, and the staged file that gets it
 * @param displaced names that were in the directory before, and that no winner takes
 * @param stagings what this job and earlier ones staged; never a later job's, however late it goes
 */
public record Publication(
    String location, Map<String, String> winners, List<String> displaced, List<String> stagings) {}
