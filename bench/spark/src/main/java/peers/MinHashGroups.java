package peers;

import org.apache.spark.SparkConf;
import org.apache.spark.graphx.Graph;
import org.apache.spark.ml.feature.HashingTF;
import org.apache.spark.ml.feature.MinHashLSH;
import org.apache.spark.ml.feature.NGram;
import org.apache.spark.ml.feature.Tokenizer;
import org.apache.spark.ml.linalg.Vector;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.storage.StorageLevel;
import scala.Option;
import scala.Tuple2;
import scala.collection.Seq;
import scala.reflect.ClassTag;

/**
 * MLlib's MinHash with 16 bands of 8, and GraphX's components. MLlib's own join has no bands, and
 * would compare far more pairs. This compares none: it joins all documents of a bucket.
 */
final class MinHashGroups {
  private static final int HASHES = 128;
  private static final int BANDS = 16;

  private MinHashGroups() {}

  static void run(SparkConf conf, String input, String output) {
    SparkSession spark = SparkSession.builder().config(conf).getOrCreate();
    Dataset<Row> documents =
        spark.read().schema("id long, text string").option("header", true).csv(input);
    Dataset<Row> rows =
        new Tokenizer().setInputCol("text").setOutputCol("words").transform(documents);
    rows = new NGram().setN(5).setInputCol("words").setOutputCol("shingles").transform(rows);
    rows =
        new HashingTF()
            .setNumFeatures(1 << 30)
            .setInputCol("shingles")
            .setOutputCol("set")
            .transform(rows);
    rows =
        new MinHashLSH()
            .setNumHashTables(HASHES)
            .setInputCol("set")
            .setOutputCol("minima")
            .fit(rows)
            .transform(rows);
    spark
        .udf()
        .register(
            "bands",
            (UDF1<Seq<Vector>, long[]>) MinHashGroups::bands,
            DataTypes.createArrayType(DataTypes.LongType));
    var pairs =
        rows.selectExpr("id", "explode(bands(minima)) as bucket")
            .selectExpr("id", "min(id) over (partition by bucket) as least")
            .where("id != least")
            .distinct()
            .javaRDD()
            .map(pair -> new Tuple2<Object, Object>(pair.get(0), pair.get(1)));
    StorageLevel storage = StorageLevel.MEMORY_ONLY();
    var groups =
        Graph.fromEdgeTuples(
                pairs.rdd(), (Object) 0, Option.empty(), storage, storage, ClassTag.Int())
            .ops()
            .connectedComponents()
            .vertices()
            .toJavaRDD()
            .map(each -> RowFactory.create(each._1(), each._2()));
    documents
        .join(spark.createDataFrame(groups, StructType.fromDDL("id long, root long")), "id", "left")
        .selectExpr("id", "coalesce(root, id)")
        .write()
        .option("sep", " ")
        .csv(output);
    spark.stop();
  }

  private static long[] bands(Seq<Vector> minima) {
    long[] bands = new long[BANDS];
    for (int i = 0; i < HASHES; i++) {
      bands[i % BANDS] = (bands[i % BANDS] + (long) minima.apply(i).apply(0)) * 0x9e3779b97f4a7c15L;
    }
    return bands;
  }
}
