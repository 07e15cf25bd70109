package tessera.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks what a stored type gained after a release had stored it.
 *
 * <p>A record may gain a component at any position. Where {@link Wire} reads older bytes, it is 0,
 * false or empty; an enum is its first constant, a sealed interface its first subtype, and a record
 * consists of such defaults. Use an {@code Optional} where a missing value must be told from those.
 *
 * <p>A new enum constant or permitted subtype is marked too, and goes after all older ones.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD, ElementType.TYPE})
public @interface Since {
  /** The number of the first stored format that has it. */
  int value();
}
