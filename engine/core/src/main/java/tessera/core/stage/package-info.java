/**
 * Work that outlives epochs: stages of small, repeatable tasks, whose results stay on the workers.
 * This is MapReduce's design (Dean and Ghemawat, OSDI 2004), with Spark's lineage (Zaharia et al.,
 * NSDI 2012).
 *
 * <p>A load is a deterministic program that the driver runs from its start in every epoch. It
 * describes each {@link tessera.core.stage.Stage}, and asks {@link tessera.core.stage.Stages} for
 * results. A stage is named by a hash of all that its results depend on, so whatever the workers
 * still hold is found again under any leader, and nothing need be recorded for each task. Only
 * results that are missing and still needed are computed.
 *
 * <p>On a worker, a {@link tessera.core.stage.StageRunner} makes the steps, and keeps each {@link
 * tessera.core.stage.Result}. {@code Backlog} has the protocol by which workers share tasks.
 */
package tessera.core.stage;
