package io.shardgate.backup.backend;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Lists the keys with one prefix, up to a page that is not truncated. A server without ListObjectsV2 answers that request with
 * the first page of ListObjects, which has no continuation token; the listing then continues with a marker.
 */
record S3Listing(S3Client client, String bucket, String prefix) {
    private record Page(
            List<S3Object> objects,
            boolean isTruncated,
            @Nullable String token) {}

    /** Throws a {@link RuntimeException} if the server cannot give the complete range. */
    List<String> listNames(String afterName, String beforeName) {
        List<String> names = new ArrayList<>();
        String lastName = "";
        Page page = fetchPage(afterName, null);
        while (true) {
            for (S3Object object : page.objects()) {
                String name = object.key().substring(prefix.length());
                if (!lastName.isEmpty() && name.compareTo(lastName) <= 0) {
                    throw new IllegalStateException("the server has listed name=" + name + " after name=" + lastName);
                } else if (name.compareTo(beforeName) >= 0) {
                    return names;
                } else if (name.compareTo(afterName) > 0) {
                    names.add(name);
                }
                lastName = name;
            }
            if (page.token() != null && !page.token().isEmpty()) {
                page = fetchPage(afterName, page.token());
            } else if (!page.isTruncated()) {
                return names;
            } else if (page.objects().isEmpty()) {
                throw new IllegalStateException("a truncated page has neither a key nor a continuation token");
            } else {
                page = fetchPageAfterMarker(names.isEmpty() ? afterName : lastName);
            }
        }
    }

    private Page fetchPage(String afterName, @Nullable String token) {
        ListObjectsV2Response response = client.listObjectsV2(request -> request.bucket(bucket)
                .prefix(prefix)
                .startAfter(afterName.isEmpty() ? null : prefix + afterName)
                .continuationToken(token));
        return new Page(
                response.contents(), Boolean.TRUE.equals(response.isTruncated()), response.nextContinuationToken());
    }

    private Page fetchPageAfterMarker(String name) {
        ListObjectsResponse response = client.listObjects(
                request -> request.bucket(bucket).prefix(prefix).marker(prefix + name));
        return new Page(response.contents(), Boolean.TRUE.equals(response.isTruncated()), null);
    }
}
