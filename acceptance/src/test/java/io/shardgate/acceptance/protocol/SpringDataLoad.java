package io.shardgate.acceptance.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.ArrayOutput;
import java.util.stream.Stream;
import org.springframework.dao.DataAccessException;
import org.springframework.data.redis.connection.lettuce.LettuceConnection;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.Cursor;
import org.springframework.data.redis.core.ScanOptions;
import org.springframework.data.redis.core.StringRedisTemplate;

/** Takes HOST PORT NAME. {@link StockClientFaultTest} describes the load and its output. */
final class SpringDataLoad {
    private SpringDataLoad() {}

    static void main(String[] arguments) throws InterruptedException {
        LettuceConnectionFactory factory = new LettuceConnectionFactory(arguments[0], Integer.parseInt(arguments[1]));
        factory.afterPropertiesSet();
        StringRedisTemplate template = new StringRedisTemplate(factory);
        String name = arguments[2];
        String refusal;
        try {
            refusal = String.valueOf(template.opsForValue().increment(name));
        } catch (DataAccessException error) {
            refusal = error.getMostSpecificCause().getMessage().split(" ", 2)[0];
        }
        long keyCount = countEntries(
                template.scan(ScanOptions.scanOptions().match("key:*").build()));
        long fieldCount = countEntries(template.opsForHash().scan("hash", ScanOptions.NONE));

        int incrementCount = 0;
        for (boolean isStopped = false; !isStopped; ) {
            byte[][] sessionArguments = Stream.of("NEW", "REQID", "order-" + incrementCount, "INCR", name)
                    .map(text -> text.getBytes(UTF_8))
                    .toArray(byte[][]::new);
            try (LettuceConnection connection = (LettuceConnection) factory.getConnection()) {
                connection.execute("SESSION", new ArrayOutput<>(ByteArrayCodec.INSTANCE), sessionArguments);
                isStopped = template.hasKey("stop");
                incrementCount++;
            } catch (DataAccessException error) {
                System.err.println(error.getMessage());
                Thread.sleep(50);
            }
        }
        System.out.println(refusal + " " + keyCount + " " + fieldCount + " " + incrementCount);
        factory.destroy();
    }

    private static long countEntries(Cursor<?> cursor) {
        try (cursor) {
            return cursor.stream().distinct().count();
        }
    }
}
