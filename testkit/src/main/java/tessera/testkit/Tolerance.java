package tessera.testkit;

/** By what fraction two numbers may differ and still count as the same. */
record Tolerance(double relative) {
  static final Tolerance NONE = new Tolerance(0);

  Tolerance {
    if (!(relative >= 0 && relative < 1)) {
      throw new IllegalArgumentException("a tolerance is from 0 to under 1, not " + relative);
    }
  }

  boolean accepts(double one, double other) {
    return Double.compare(one, other) == 0
        || (Double.isFinite(one - other)
            && Math.abs(one - other) <= relative * Math.max(Math.abs(one), Math.abs(other)));
  }

  /** Compares lines field by field. Whole numbers, such as ids, must always be equal. */
  boolean accepts(String line, String other) {
    String[] fields = line.split(" ", -1);
    String[] others = other.split(" ", -1);
    boolean same = fields.length == others.length;
    for (int i = 0; same && i < fields.length; i++) {
      same = fields[i].equals(others[i]) || acceptsFractions(fields[i], others[i]);
    }
    return same;
  }

  private boolean acceptsFractions(String field, String other) {
    try {
      return relative > 0
          && !(field.matches("-?\\d+") && other.matches("-?\\d+"))
          && accepts(Double.parseDouble(field), Double.parseDouble(other));
    } catch (NumberFormatException _) {
      return false;
    }
  }
}
