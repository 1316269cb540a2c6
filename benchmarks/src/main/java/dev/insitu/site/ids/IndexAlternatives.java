package dev.insitu.site.ids;

import com.sun.management.OperatingSystemMXBean;
import dev.insitu.server.site.ScratchPages;
import dev.insitu.site.store.PagedLog;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.rocksdb.*;

/** Looks up and adds so many new ids, in "rocksdb" or in the "index", and times the last tenth. */
public final class IndexAlternatives {
  public static void main(String[] arguments) throws Exception {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long ids = Long.parseLong(arguments[1]);
    var random = new SplittableRandom(1);
    var folder = Files.createTempDirectory("ids");
    IdIndex index = new IdIndex(new PagedLog(new ScratchPages(folder.resolve("p"), 4 << 20)), IdLimits.USUAL);
    RocksDB.loadLibrary();
    var table = new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(16)).setBlockCache(new LRUCache(16 << 20));
    RocksDB db = RocksDB.open(new Options().setCreateIfMissing(true).setTableFormatConfig(table)
        .setCompressionType(CompressionType.NO_COMPRESSION).setWriteBufferSize(16 << 20)
        .setMemtablePrefixBloomSizeRatio(0.1).setMemtableWholeKeyFiltering(true), folder.resolve("r").toString());
    WriteOptions noLog = new WriteOptions().setDisableWAL(true);
    long startNanos = system.getProcessCpuTime();
    long lookups = 0;
    long lastLookups = 0;
    for (long seq = 0; seq < ids; seq += 1000) {
      long[] hashes = random.longs(1000).toArray();
      long before = System.nanoTime();
      long took;
      if (arguments[0].equals("rocksdb")) {
        List<byte[]> keys = new ArrayList<>();
        for (long hash : hashes) keys.add(ByteBuffer.allocate(8).putLong(hash).array());
        db.multiGetAsList(keys);
        took = System.nanoTime() - before;
        try (WriteBatch batch = new WriteBatch()) {
          for (byte[] key : keys) batch.put(key, ByteBuffer.allocate(8).putLong(seq).array());
          db.write(noLog, batch);
        }
      } else {
        for (long hash : hashes) index.anyMatch(hash, 0, other -> false);
        took = System.nanoTime() - before;
        for (int i = 0; i < hashes.length; i++) index.add(hashes[i], seq + i);
      }
      lookups += took;
      lastLookups += seq >= ids * 9 / 10 ? took : 0;
    }
    System.out.printf("lookup %d ns, add %d ns, heap %d MB%n", lastLookups * 10 / ids,
        (system.getProcessCpuTime() - startNanos - lookups) / ids, index.heldBytes() >> 20);
    dev.insitu.host.Folders.delete(folder);
    System.exit(0);
  }
}
