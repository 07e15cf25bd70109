package tessera.core.driver;

import java.util.Optional;
import java.util.function.Supplier;
import tessera.api.BadInputException;
import tessera.core.job.Declarations;
import tessera.core.job.Outline;
import tessera.core.job.Schemas;
import tessera.core.step.Aborted;

/**
 * Decides whether the code of a restored job can go on with what its backup has saved. If the
 * backup does not say what was declared, only its own jar can, so that jar's {@code declare} is
 * run.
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
    Optional<Outline> savedOutline = backup.outline();
    Optional<Schemas> saved = backup.schemas();
    if (backup.formerJar().isPresent()) {
      Optional<Declarations> former =
          run(formerJar, savedOutline.isEmpty() || declared.haveNames());
      savedOutline = savedOutline.or(() -> former.map(Outline::of));
      saved = former.map(Schemas::of).or(backup::schemas);
    }
    refuse(
        savedOutline.flatMap(outline::whyNotFitting),
        "Keep them in their order, add tables and aggregates only at the end, and add no shared value");
    refuse(
        saved.filter(_ -> !backup.unchecked()).flatMap(declared::whyNotReading),
        "Fields may move, but must keep their names and types. If the saved bytes mean the same in the new order, add --unchecked");
    return saved.map(declared::inOrderOf).orElse(declared);
  }

  /** A jar that fails is refused only if tables or fields could otherwise swap unseen. */
  private static Optional<Declarations> run(Supplier<Declarations> formerJar, boolean couldSwap) {
    try {
      return Optional.of(formerJar.get());
    } catch (Aborted e) {
      throw e;
    } catch (Exception | Error e) {
      if (couldSwap) {
        throw unknown("its own jar fails (" + e + ")");
      }
      return Optional.empty();
    }
  }

  /** The refusal of a jar that nothing can be compared with. */
  public static BadInputException unknown(String why) {
    return new BadInputException(
        ("the backup does not say what its job declared, and %s. If the new jar has its tables,"
                + " aggregates and records' fields in the old order, add --unchecked")
            .formatted(why));
  }

  private static void refuse(Optional<String> misfit, String advice) {
    if (misfit.isPresent()) {
      throw new BadInputException(
          "the job's declarations differ between the backup and its code: %s. %s"
              .formatted(misfit.get(), advice));
    }
  }
}
