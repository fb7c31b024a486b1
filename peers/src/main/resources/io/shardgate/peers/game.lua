#!lua name=game

-- keys: profile, inventory. arguments: the item count, then the profile's fields and values.
server.register_function('create_player', function(keys, arguments)
  if server.call('EXISTS', keys[1]) == 1 then
    -- The write makes the caller's WAITAOF cover the attempt that created the player.
    server.call('HINCRBY', keys[1], 'purchases', 0)
    return 0
  end
  server.call('HSET', keys[1], unpack(arguments, 2))
  for index = 0, arguments[1] - 1 do
    server.call('HSET', keys[2], 'item:' .. index, 0)
  end
  return 1
end)

-- keys: profile, inventory, request ID. arguments: price, item. Returns "<purchases> <gold>", or nil for a failed guard.
server.register_function('purchase_item', function(keys, arguments)
  local reply = server.call('GET', keys[3])
  if not reply then
    local gold = server.call('HGET', keys[1], 'gold')
    if not gold or tonumber(gold) < tonumber(arguments[1]) then
      return nil
    end
    server.call('HINCRBY', keys[1], 'gold', '-' .. arguments[1])
    server.call('HINCRBY', keys[2], arguments[2], 1)
    -- Lua numbers have 53 bits, so the gold is read again as a string.
    reply = server.call('HINCRBY', keys[1], 'purchases', 1) .. ' ' .. server.call('HGET', keys[1], 'gold')
  end
  -- A duplicate also writes, so that the caller's WAITAOF covers the first attempt.
  server.call('SET', keys[3], reply, 'EX', 3600)
  return reply
end)

-- keys: profile, inventory. Returns the purchase count, the gold and the inventory's values.
server.register_function{function_name = 'read_inventory', flags = {'no-writes'}, callback = function(keys)
  local counters = server.call('HMGET', keys[1], 'purchases', 'gold')
  return {counters[1], counters[2], unpack(server.call('HVALS', keys[2]))}
end}

-- keys: profile, inventory. Returns the fields and values of both.
server.register_function{function_name = 'read_player', flags = {'no-writes'}, callback = function(keys)
  return {server.call('HGETALL', keys[1]), server.call('HGETALL', keys[2])}
end}
