package tessera.jobs.kmeans;

import java.util.function.LongPredicate;
import tessera.api.Points;

/** Points that are made from those of another view as they are visited. They have no ids. */
abstract class DerivedView implements Points.View {
  private final int dimensions;
  private final long first;
  private final int size;

  DerivedView(int dimensions, long first, int size) {
    this.dimensions = dimensions;
    this.first = first;
    this.size = size;
  }

  @Override
  public int dimensions() {
    return dimensions;
  }

  @Override
  public long first() {
    return first;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public void forEach(Points.Visitor visitor) {
    forEach(_ -> true, visitor);
  }

  @Override
  public abstract void forEach(LongPredicate wanted, Points.Visitor visitor);
}
