package io.shardgate.backup.backend;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where an archive is in S3. Nothing is discovered, so a process contacts no other host than {@code endpoint}.
 *
 * @param prefix empty, or ends with a slash
 * @param credentialsFile absent if the environment has the keys
 */
record S3Location(
        URI endpoint,
        String region,
        String bucket,
        String prefix,
        @Nullable Path credentialsFile) {
    private static final List<String> PARAMETER_NAMES = List.of("endpoint", "region", "credentials");

    static S3Location parseUrl(URI url, Map<String, String> environment) throws IOException {
        String bucket = url.getAuthority();
        if (bucket == null || !bucket.matches("[\\w.-]+")) {
            throw new IOException("an S3 URL must begin with s3://BUCKET, without keys or a port");
        }
        Map<String, String> parameters = parseParameters(url);
        String endpointText = parameters.getOrDefault("endpoint", environment.getOrDefault("AWS_ENDPOINT_URL", ""));
        if (endpointText.contains("@")) {
            throw new IOException("an S3 endpoint must have no user or password; name a file with ?credentials=");
        }
        URI endpoint = ObjectStores.parseUrl(endpointText);
        if (!endpointText.matches("https?://.+") || endpoint.getHost() == null) {
            throw new IOException(
                    "an S3 URL needs ?endpoint=https://HOST, or the variable AWS_ENDPOINT_URL; found endpoint='"
                            + endpointText + "'");
        }
        String region = parameters.getOrDefault("region", environment.getOrDefault("AWS_REGION", "us-east-1"));
        String prefix = Arrays.stream(url.getPath().split("/", -1))
                .filter(part -> !part.isEmpty())
                .map(part -> part + "/")
                .collect(Collectors.joining());
        String credentials = parameters.get("credentials");
        return new S3Location(endpoint, region, bucket, prefix, credentials == null ? null : Path.of(credentials));
    }

    private static Map<String, String> parseParameters(URI url) throws IOException {
        Map<String, String> parameters = new HashMap<>();
        for (String parameter :
                url.getQuery() == null ? new String[0] : url.getQuery().split("&", -1)) {
            String[] parts = parameter.split("=", 2);
            if (parts.length < 2
                    || parts[1].isBlank()
                    || parts[1].contains("\0")
                    || !PARAMETER_NAMES.contains(parts[0])) {
                throw new IOException("parameter='" + parts[0] + "' of the S3 URL must be one of " + PARAMETER_NAMES
                        + ", with a value");
            }
            parameters.put(parts[0], parts[1]);
        }
        return parameters;
    }
}
