rule_files:
  - alerts.yml

scrape_configs:
  - job_name: umbra-server
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      # umbra token create monitor prometheus > umbra-token
      credentials_file: umbra-token
    static_configs:
      - targets: [10.0.0.1:7443, 10.0.0.2:7443, 10.0.0.3:7443]
