package tessera.internal;

import tessera.api.Options;

/**
 * Where Tessera reads the options that it has added since 0.1.0, such as {@code --graph}. A serving
 * job from then may have options of its own with those names, and cannot be given others.
 */
public interface AddedOptions {
  /** The job's options, or none if it is that old. */
  Options added();

  static Options among(Options options) {
    return options instanceof AddedOptions dated ? dated.added() : options;
  }
}
