package tessera.core.driver;

import java.util.Optional;
import java.util.function.Supplier;
import tessera.api.BadInputException;
import tessera.core.driver.program.History;
import tessera.core.job.Declarations;
import tessera.core.job.Outline;
import tessera.core.job.Schemas;
import tessera.core.step.Aborted;

/**
 * Decides whether the code of a restored job can go on with what its backup has saved. If the
 * backup does not say what was declared, or whether a codec was the job's own, only its own jar
 * can, so that jar's {@code declare} is run.
 */
public final class RestoreCheck {
  private RestoreCheck() {}

  /**
   * Returns the schemas that the job is to keep, or throws {@link BadInputException}.
   *
   * @param formerJar runs the backup's own jar, if the backup names one
   */
  static Schemas fit(
      Declarations job, DriverMessage.Restoring backup, Supplier<Declarations> formerJar) {
    Outline outline = Outline.of(job);
    Schemas declared = Schemas.of(job);
    Optional<Declarations> former = backup.formerJar().map(_ -> run(formerJar));
    Optional<Outline> savedOutline = backup.outline().or(() -> former.map(Outline::of));
    Optional<Schemas> saved = backup.schemas().or(() -> former.map(Schemas::of));
    refuse(
        savedOutline.flatMap(outline::whyNotFitting),
        "Keep them in their order, add tables and aggregates only at the end, and add no shared value");
    refuse(
        saved.filter(_ -> !backup.unchecked()).flatMap(declared::whyNotReading),
        "Fields may move, but must keep their names and types. If the saved bytes mean the same in the new order, add --unchecked");
    Optional<String> opaque =
        saved
            .filter(_ -> backup.checksNewJar())
            .flatMap(each -> each.firstOpaqueIn(job).or(() -> former.flatMap(each::firstOpaqueIn)));
    if (opaque.isPresent()) {
      throw byHand(opaque.get());
    }
    return saved.map(declared::inOrderOf).orElse(declared);
  }

  /** For another jar than the backup's. No jar declares the codec of a loop's state. */
  public static void requireComparable(History history) {
    if (history.hasStateWithoutSchema()) {
      throw unknown(
          "no jar can say how the state of its loop was encoded. Restore it without --jar, and back that job up");
    }
    if (history.hasStateByHand()) {
      throw byHand("its loop's state");
    }
  }

  private static Declarations run(Supplier<Declarations> formerJar) {
    try {
      return formerJar.get();
    } catch (Aborted e) {
      throw e;
    } catch (Exception | Error e) {
      throw unknown("its own jar fails (" + e + ")");
    }
  }

  /** The refusal of a jar that nothing can be compared with. */
  public static BadInputException unknown(String why) {
    return new BadInputException(
        ("the backup does not say what its job declared, and %s. If the new jar has its tables,"
                + " aggregates and records' fields in the old order, with the same codecs, add --unchecked")
            .formatted(why));
  }

  /** The refusal of a jar whose codec for this use cannot be compared with the old one. */
  private static BadInputException byHand(String use) {
    return new BadInputException(
        ("the codec of %s is written by hand, so nothing shows that the new jar reads what the old"
                + " one wrote. If it does, and no table or field has moved, add --unchecked")
            .formatted(use));
  }

  private static void refuse(Optional<String> misfit, String advice) {
    if (misfit.isPresent()) {
      throw new BadInputException(
          "the job's declarations differ between the backup and its code: %s. %s"
              .formatted(misfit.get(), advice));
    }
  }
}
