package tessera.formats.records;

import java.util.List;

/**
 * What a Parquet file says of itself.
 *
 * @param valuesPerRow for each column and nested field, the mean number of values in a row of the
 *     first row group
 * @param widths for each of the same, the narrowest that its type of numbers fits
 */
public record Footer(Schema schema, long rows, List<Double> valuesPerRow, List<Width> widths) {}
