/**
 * A serving job's saved input. Updates that a job has acknowledged cannot be computed again, and
 * they make sense only beside the input that they were made on. So the job parses its files once,
 * and from then on depends neither on them nor on the parsers.
 *
 * <pre>
 * until a checkpoint holds the input:   parse the files --&gt; write the parts --&gt; open --&gt; load
 * in every epoch after that:            fetch the parts that owners lack    --&gt; open --&gt; load
 * </pre>
 *
 * <p>A <em>part</em> is what one partition saved of one input, in the {@link
 * tessera.core.saved.SavedForm} of its kind. The partition's owner keeps it in a local file, and
 * the job's tables are always loaded from parts, in the first epoch too.
 *
 * <p>In a checkpoint a part is a lasting chain that never changes. The checkpoint that answers the
 * first call therefore holds the input as well, and the input is copied, repaired, backed up and
 * restored as the tables are. An epoch that ends before that checkpoint is recorded leaves nothing
 * behind. {@link tessera.core.saved.InputSaving} is the driver's side, and {@link
 * tessera.core.saved.WorkerParts} a worker's.
 */
package tessera.core.saved;
