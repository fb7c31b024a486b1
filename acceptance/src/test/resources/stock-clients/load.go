// Usage: load HOST PORT NAME. StockClientFaultTest describes the load and its output.
package main

import (
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"time"

	"gopkg.in/redis.v5"
)

const batchSize = 20

// countNames counts the distinct names of a scan whose entries have elementsPerEntry elements.
func countNames(scan *redis.ScanCmd, elementsPerEntry int) int {
	names := map[string]bool{}
	iterator := scan.Iterator()
	for index := 0; iterator.Next(); index++ {
		if index%elementsPerEntry == 0 {
			names[iterator.Val()] = true
		}
	}
	return len(names)
}

func main() {
	client := redis.NewClient(&redis.Options{Addr: net.JoinHostPort(os.Args[1], os.Args[2])})
	name := os.Args[3]
	refusal := strings.Fields(fmt.Sprint(client.Incr(name).Err()))[0]
	keyCount := countNames(client.Scan(0, "key:*", 0), 1)
	fieldCount := countNames(client.HScan("hash", 0, "", 0), 2)

	incrementCount := 0
	for isStopped := false; !isStopped; {
		pipeline := client.Pipeline()
		for index := incrementCount; index < incrementCount+batchSize; index++ {
			pipeline.Process(redis.NewCmd("SESSION", "NEW", "REQID", fmt.Sprint("order-", index), "INCR", name))
		}
		stop := pipeline.Exists("stop")
		if _, err := pipeline.Exec(); err != nil {
			log.Print(err)
			time.Sleep(50 * time.Millisecond)
			continue
		}
		incrementCount += batchSize
		isStopped = stop.Val()
	}
	fmt.Println(refusal, keyCount, fieldCount, incrementCount)
}
