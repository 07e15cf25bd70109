package tessera.formats.generate;

import tessera.api.BadInputException;

/** What the recipes for graphs and for vectors share. */
public final class Recipes {
  static final String SCHEME = "generated:";

  private Recipes() {}

  /** Whether the location is a recipe, whose data is made as it is read. */
  public static boolean isRecipe(String location) {
    return location.startsWith(SCHEME);
  }

  static void require(boolean holds, String name, String expected, Object found) {
    if (!holds) {
      throw new BadInputException(name + ": expected " + expected + ", found \"" + found + "\"");
    }
  }
}
