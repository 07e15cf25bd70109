package tessera.protocol;

/**
 * How a job's arguments are read. A serving job keeps the rules under which it began.
 *
 * @param pathsByName whether paths are resolved by name alone, as in stored format 5, so that the
 *     job's output stays where it was
 * @param ownsAddedOptions whether it predates the {@link tessera.internal.AddedOptions}
 */
public record ArgumentRules(boolean pathsByName, boolean ownsAddedOptions) {
  public static final ArgumentRules CURRENT = new ArgumentRules(false, false);
}
